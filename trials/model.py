"""A coarse model of the cluster, all in Numba, for comparing scheduling designs in seconds."""
import numpy as np, numba as nb
DEFAULT=dict(lanes=400,pm=300,ps=1.0,pmax=4000,om=300,os=.8,omin=100,blind=0,workday=0,reuse=0,F=24,twins=1,stall=.01,tstall=0,pos=10e-6,far=0,uneven=0,warm=20,win=90,limit=40,
 G=2,q=.85,pat=1.25,pk=1.0,pp=1.25,keep=.2,K=4.,lo=-.3,hi=.625,margin=1.3,mtok=10.,alpha=.97,gam=0.,barlo=.004,barhi=.8,dear=.5,
 rd=12000.,rdk=0.,B=1e9,Bk=0.,merge=1,w0=1e9,wp=1.,com=0.,comn=2,whole=0,late=1.5,cnode=3e-6,cfix=5e-3,lb=36.,behind=1.,recov=12.,vm=8.,risk=0.,pexp=1.,
 cut=0.,px=0.,fu=0.,real=0.,ce=1.,rb=20.,flow=0,gap=0.,P0=1e9,pw=0.,cap=1e9,gw=0.,w1=1e9,noread=0,latewait=0.,mature=0.,dw=0.,hedge=0.,first=0.,slackr=0.,rdn=0.,x1=0.,x2=0.,x3=0.,x4=0.)
PT=np.dtype([(k,'f8') for k in DEFAULT])
NODE=np.dtype([('par','i4'),('tok','i4'),('pos','i4'),('born','i4'),('ball','i4'),('hm','i4'),('kids','i4'),('new','i4'),('p','f4'),('g','i1',6),('c','f4',6)],align=True)
INF=1<<30; NB=48; R=256; NF=9
@nb.njit(fastmath=True,_nrt=False,error_model='numpy')
def odds(row,mask,w,F,g,ch,X,H,L,W,learn):
    m=np.float32(1.)
    for c in range(16): H[c]=0;L[c]=0
    for f in range(F):
        u=w[f]*np.float32(mask>>f&1); m-=u
        for c in range(16):
            v=row[f,c]*u; H[c]+=v; L[c]=max(L[c],v)
    b=0 if mask==0 else 1+min(int(-2*np.log2(max(m,1e-3))),12); T=W[b]; top=0.
    for c in range(12):
        d=row[24,c]; B=H[c]+m*(H[c]-L[c])/max(1-m,1e-6) if mask else d; M=max(B,d)
        if M<=0: X[0,c]=-1; continue
        r=(d-B)/M; k=8+int(np.sqrt(abs(r))*8+.5)*(1 if r>0 else -1)
        X[0,c]=B+M*T[0,k]; X[1,c]=M*T[1,k]; X[2,c]=k; X[3,c]=M; top=max(top,M)
    if learn:
        t=truth(row,w,F,H)
        for c in range(12):
            if X[0,c]>=0 and X[3,c]>=.2*top:
                k=int(X[2,c]); e=min(max((H[c]-X[0,c])/X[3,c],-1),1); T[6,k]+=1; a=max(1/T[6,k],.002)
                T[0,k]+=a*min(max(e,-T[1,k]),T[1,k]); T[1,k]+=a*(abs(e)-T[1,k])
    tot=0.; e0=s0=e=0.; y=6
    for q in range(6):
        c=0
        for j in range(12):
            if X[0,j]>X[0,c]: c=j
        e=X[0,c]
        if e<0: g[q]=-1; ch[q]=0; e=0.; continue
        g[q]=c; X[0,c]=-1
        if learn and c==t: y=q
        if q==0: e0=e; s0=X[1,c]; ch[q]=1
        else:
            k=min(int(4*np.log2(1+(e0-e)/np.sqrt(s0*s0+X[1,c]**2+1e-30))),23); ch[q]=T[2,k]/T[3,k]; X[4,q]=k
        tot+=ch[q]
    k=min(int(e/(e0+1e-30)*8),7); tot+=T[4,k]/T[5,k]
    for q in range(6): ch[q]/=tot
    if learn:
        T[4,k]+=y==6; T[5,k]+=y==0
        for q in range(1,6):
            if g[q]>=0: T[2,int(X[4,q])]+=y==q; T[3,int(X[4,q])]+=y==0
@nb.njit(fastmath=True,cache=True,error_model='numpy')
def fit(S,w,F):
    W=np.zeros((14,7,24)); W[:,1]=.2; W[:,3]=2; W[:,4]=.01; W[:,5]=1; W[:,6]=3
    for k in range(24): W[:,2,k]=2*2**(-k*.75)
    X=np.zeros((7,16),np.float32); z=np.zeros(6,np.float32); g=np.zeros(6,np.int8)
    H=np.zeros(16,np.float32);L=H.copy(); np.random.seed(0)
    for it in range(600000):
        row=S[np.random.randint(len(S))]; k=(24,40,20,12,8,6,4,3,2,1)[it%10]; mask=(1<<F)-1
        for _ in range(k): mask&=~(1<<np.random.randint(F))
        if k==24: mask=0
        odds(row,mask,w,F,g,z,X,H,L,W,True)
    return W
@nb.njit(fastmath=True,_nrt=False,error_model='numpy')
def truth(row,w,F,H):
    for c in range(12): H[c]=0
    for f in range(F):
        for c in range(12): H[c]+=row[f,c]*w[f]
    return H.argmax()
@nb.njit
def ln(m,s,lo,hi): return int(min(max(round(m*np.exp(s*np.random.randn())),lo),hi))
@nb.njit(fastmath=True,cache=True,error_model='numpy')
def sim(PA,S,W,w,seed):
    P=PA[0]; np.random.seed(seed); N=int(P.lanes); F=int(P.F); TW=int(P.twins); V=F*TW; G=int(P.G); CAP=3000 if N<1000 else 700; FULL=(1<<F)-1
    edges=8*1.135**np.arange(NB); pm=np.zeros(NB)
    for i in range(20000): pm[min(np.searchsorted(edges,ln(P.om,P.os,P.omin,2700)),NB-1)]+=1
    ends=np.zeros(NB); # mean length in each bin
    for i in range(NB): ends[i]=max(edges[i]/1.065,P.omin)
    MAXS=60000; outL=np.empty(MAXS,np.int64); outP=np.empty(MAXS,np.int64); outO=np.random.randint(0,len(S),MAXS)
    prev=0
    for i in range(MAXS):
        outL[i]=ln(P.om,P.os,P.omin,2700)
        if P.workday:
            prev=ln(300,.7,1,4000)+ln(400,1.2,1,8000)+20
            outP[i]=prev if np.random.rand()>=P.reuse else 6
        else: outP[i]=ln(P.pm,P.ps,1,P.pmax)
    U=np.random.rand(V,4000); UL=np.random.rand(V,4000); us=np.zeros(V,np.int64); nxt=np.empty(V)
    for v in range(V): nxt[v]=-np.log(U[v,0])
    rtt=np.empty(V)
    for v in range(V): rtt[v]=(10+30*(v//TW)/(F-1))*1e-3+2e-3
    if P.far:
        for k in range(TW): rtt[k]=P.far
    nodes=np.empty((N,CAP),NODE); cnt=np.zeros(N,np.int64); root=np.zeros(N,np.int64); done=np.zeros(N,np.int64); sid=np.full(N,-1)
    t0=np.arange(N)*10./N; ft=np.zeros(N); lastc=np.zeros(N); pause=np.zeros(N); front=np.zeros(N); need=np.ones(N); bar=np.ones(N); opened=np.full(N,INF); riskv=np.zeros(N); urg=np.ones(N)
    heard=np.zeros((N,F),np.int32); claimed=np.zeros((N,V),np.int32); unread=np.zeros((N,V),np.int32); remap=np.empty(CAP,np.int32); seen=np.zeros((N,V)); fus=np.zeros(N,np.int64)
    res=np.zeros((MAXS,6)); ns=0; serial=0
    # per group
    sent=np.zeros(G); cur=np.zeros(G,np.int64); half=np.full(G,-1.); period=np.full(G,.1); busy=np.zeros(G); ans=np.zeros((G,V),np.int64); nb_=np.zeros(G,np.int64); prv=np.zeros(G,np.int64); prv2=np.zeros(G,np.int64)
    bs=np.zeros((G,R),np.int64); bt=np.zeros((G,R)); solo=np.zeros((G,R,V),np.bool_); got=np.zeros((G,V),np.int64); served=np.zeros((G,V),np.int64)
    tokE=np.full(G,2.); nodE=np.full(G,8.); secE=np.full(G,.1); lastp=np.zeros(G); vT=np.zeros(G); vS=np.full(G,1e-9); gain=np.zeros(G); aimE=np.zeros(G)
    free=np.zeros(V); typ=np.full(V,3000.); typr=np.full(V,1000.); upfree=np.zeros(F); ingress=0.
    Q=64; qh=np.zeros(V,np.int64); qi=np.zeros(V,np.int64); qt=np.zeros(V,np.int64); qend=np.zeros((V,Q)); qarr=np.zeros((V,Q)); qb=np.zeros((V,Q)); qs=np.zeros((V,Q,G),np.int64); qn=np.zeros((V,Q),np.int64); ql=np.empty((V,Q,N),np.int32)
    X=np.zeros((7,16),np.float32); H=np.zeros(16,np.float32);L=H.copy();C=H.copy()
    cost=np.zeros(N,np.int64); key=np.zeros(N); idx=np.zeros(N,np.int64); ing=np.zeros(G,np.bool_); st=np.zeros(12)
    T1=P.warm+P.win; step=0; lat=.05; quick=.025+.02+.002
    while True:
        step+=1; t=step*1e-3; inw=P.warm<=t<T1
        for v in range(V):
            while qi[v]<qt[v] and qend[v,qi[v]%Q]<=t:
                k=qi[v]%Q; f=v//TW; a=max(upfree[f],qend[v,k]); upfree[f]=a+qb[v,k]/12.5e6
                ingress=max(ingress,t)+qb[v,k]/125e6; qarr[v,k]=max(upfree[f],ingress if st[11] else 0.,a+qb[v,k]/12.5e6*P.x4)+rtt[v]/2+max(0.,ingress-t-.015)*0; qb[v,k]=-qb[v,k]; qi[v]+=1
                ingress=0.; qend[v,k]=a+rtt[v]/2
            for j in range(qh[v],qi[v]):
                k=j%Q
                if qb[v,k]<0 and qend[v,k]<=t:
                    qb[v,k]=-qb[v,k]; st[10]=max(st[10],qend[v,k])+qb[v,k]/125e6; qarr[v,k]=max(qarr[v,k],st[10])
            while qh[v]<qi[v] and qb[v,qh[v]%Q]>0 and qarr[v,qh[v]%Q]<=t:
                k=qh[v]%Q; qh[v]+=1
                for g in range(G): ans[g,v]=max(ans[g,v],qs[v,k,g])
                for j in range(qn[v,k]):
                    s=ql[v,k,j]; heard[s,v//TW]=max(heard[s,v//TW],qs[v,k,s%G])
        due=False
        for g in range(G):
            ing[g]=False
            if t<busy[g] or (P.flow and (g!=serial%G or t<lastp[0]+P.gap*lat)): continue
            hw=0.; hn=0.; lw=0.
            for f in range(F):
                x=0.; lx=0.
                for k in range(TW):
                    v=f*TW+k; so=solo[g,(nb_[g]-1)%R,v]
                    sh=1. if so or TW==1 else ((1. if k==g%2 else 0.) if P.whole else .5)
                    if ans[g,v]>=cur[g]: x+=sh
                    elif ans[g,v]<prv[g] and TW==1: lx=1.
                hw+=min(x,1.)*w[f]; hn+=min(x,1.); lw+=lx*w[f]
            if half[g]<0 and hn*2>=F: half[g]=t-sent[g]; lat+=.25*(half[g]-lat)*(cur[g]>0)
            if hw>=P.q*(1-lw*P.latewait)-1e-6 and hn*2>=F*min(1.,2*P.q) or (half[g]>=0 and t-sent[g]>=half[g]*P.pat) or t-sent[g]>1.5: ing[g]=True; due=True
        if step%8==0 or due:
            for s in range(N):
                if sid[s]<0:
                    if t0[s]>t: continue
                    sid[s]=ns; ns+=1; n=nodes[s,0]; n.par=-1;n.pos=0;n.born=INF;n.ball=INF;n.hm=-1;n.kids=0; cnt[s]=1;root[s]=0;done[s]=0;ft[s]=-1;pause[s]=0;front[s]=0;opened[s]=INF
                    for v in range(V): unread[s,v]=outP[sid[s]]
                    continue
                mh=INF
                for f in range(F): mh=min(mh,heard[s,f])
                d0=done[s]; Ln=outL[sid[s]]
                while nodes[s,root[s]].ball<=mh and done[s]<Ln:
                    if fus[s]==0 and np.random.rand()<P.fu: fus[s]=INF
                    if fus[s]>mh: break
                    fus[s]=0
                    r=root[s]; tk=truth(S[(outO[sid[s]]+done[s])%len(S)],w,F,H); done[s]+=1; c=-1
                    if TW>1:
                        for v in range(V): unread[s,v]+=nodes[s,r].born>claimed[s,v]
                    if nodes[s,r].kids>>tk&1:
                        for j in range(r+1,cnt[s]):
                            if nodes[s,j].par==r and nodes[s,j].tok==tk: c=j;break
                    if c<0:
                        c=0; cnt[s]=1; n=nodes[s,0]; n.par=-1;n.pos=done[s];n.born=INF;n.ball=INF;n.hm=-1;n.kids=0
                    root[s]=c
                if done[s]>d0:
                    if inw: st[0]+=done[s]-d0
                    if ft[s]<0: ft[s]=t-t0[s]+.012
                    else: pause[s]=max(pause[s],t-lastc[s])
                    lastc[s]=t
                    if done[s]>=Ln:
                        o=res[sid[s]]; o[0]=t0[s];o[1]=t+.012;o[2]=Ln;o[3]=ft[s];o[4]=pause[s];o[5]=outP[sid[s]]; sid[s]=-1; t0[s]=t+.012; cnt[s]=0; opened[s]=INF
        for g in range(G):
            if not ing[g]: continue
            g0=0 if P.flow else g; GS=1 if P.flow else G; serial+=1; dt=t-lastp[g0]; lastp[g0]=t; period[g0]+=.25*GS/G*(min(dt*G/GS,1.5)-period[g0]); live=0; qd=0
            for s in range(g0,N,GS):
                if sid[s]>=0: live+=1; qd+=done[s]==0 and t-t0[s]>1.5
            fd=np.exp(-dt/2); tokE[g0]=tokE[g0]*fd+gain[g0]; secE[g0]=secE[g0]*fd+live*dt; nodE[g0]*=fd
            rate=max(tokE[g0],1.)/secE[g0]; fd=np.exp(-dt/P.vm); vT[g0]=vT[g0]*fd+rate*live*dt; vS[g0]=vS[g0]*fd+live*dt+1e-9
            v0=max(vT[g0]/vS[g0],.5)*(1+P.recov*qd/max(live,1))
            load=max(1-max(quick,G*.02)/period[g0],.02); price=min(max(P.pk*(1+period[g0]/P.P0)*load**P.pp*tokE[g0]/nodE[g0],live*5e-4*P.x3),P.dear)
            mg=P.margin+P.mtok/v0; aim=1.; mean=0.
            for ph in range(2):
                acc=0.; 
                for s in range(g0,N,GS):
                    if sid[s]<0: continue
                    age=t-t0[s]; a=0.; tw=0.; isp=0.
                    for b in range(NB if P.blind else 1):
                        Lh=ends[b] if P.blind else float(outL[sid[s]]); wt=pm[b] if P.blind else 1.
                        if wt==0 or (Lh<=done[s] and P.blind): continue
                        left=max(Lh-front[s],1.)/v0; tot=age+left+mg; tw+=wt
                        if ph==0: a+=wt*np.log(Lh/tot)
                        else:
                            lt=tot-Lh/aim; sp=left+mg
                            a+=wt*(P.behind if Lh<front[s] else 1.)*np.exp(P.K*min(max(lt/sp,P.lo-P.x1),P.hi))*sp**-P.gam; isp+=wt/sp
                    if tw==0: a=np.log(v0) if ph==0 else 1.; tw=1.; isp=.1
                    acc+=a/tw
                    if ph: need[s]=a/tw; riskv[s]=isp/tw
                if ph==0: aim=P.alpha*np.exp(acc/max(live,1))
                else: mean=acc/max(live,1)
            added=0; gain[g0]=0
            for s in range(g0,N,GS):
                if sid[s]<0: continue
                need[s]/=mean; br=min(max(price**(need[s]**(P.pw+P.px*price**2)) if P.pw else price/need[s],P.barlo),P.barhi); A=nodes[s]; lim=3200 if P.blind else outL[sid[s]]; off=outO[sid[s]]
                if opened[s]==INF: opened[s]=serial
                if fus[s]==INF: fus[s]=serial
                # compact, weigh and prune in one walk; children come after parents
                n0=cnt[s]; k=0; r=root[s]; ah=0.; j=r; tail=n0; rk=0.; lb0=lb1=-1; mask=0
                for i in range(n0): remap[i]=-1
                while j<tail:
                    n=A[j]; pj=-1
                    if j==r: n.p=1
                    else:
                        pj=(remap[n.par] if n.par>=0 else -1) if j<n0 else n.par
                        if pj<0: j+=1; continue
                        pa=A[pj]
                        if j<n0:
                            p=0.
                            for q in range(6):
                                if pa.g[q]==n.tok: p=pa.p*pa.c[q]
                            n.p=p
                            if p<br*P.keep: pa.kids&=~(1<<n.tok); j+=1; continue
                    if j<n0: remap[j]=k
                    if k!=j: A[k]=A[j]
                    n=A[k]; n.par=pj
                    if n.born==INF: n.born=serial; added+=1
                    if n.ball==INF and (n.p>=P.com or j==r): n.ball=serial
                    if n.born!=lb0 or n.ball!=lb1:
                        mask=0; lb0=n.born; lb1=n.ball
                        if P.com==0:
                            for f in range(F): mask|=int(heard[s,f]>=lb0)<<f
                        else:
                            for f in range(F): mask|=int(heard[s,f]>=(n.born if (f+s//G)%int(P.comn)==0 else n.ball))<<f
                    if mask!=n.hm:
                        n.hm=mask; row=S[(off+n.pos)%len(S)]
                        if mask==FULL: n.c[:]=0; n.g[:]=-1; n.g[0]=truth(row,w,F,H); n.c[0]=1
                        else:
                            odds(row,mask,w,F,n.g,n.c,X,H,L,W,False)
                    ah+=n.p
                    if mask: rk+=n.p*(1-n.c[0])
                    if n.pos+1<lim and n.pos-done[s]<200:
                        for q in range(6):
                            if n.p*n.c[q]>=br and not n.kids>>n.g[q]&1 and tail<CAP and tail-j+k<CAP//2:
                                c=A[tail]; tail+=1; c.par=k;c.tok=n.g[q];c.pos=n.pos+1;c.born=INF;c.ball=INF;c.hm=-1;c.kids=0;c.p=n.p*n.c[q]; n.kids|=1<<c.tok
                    k+=1; j+=1
                cnt[s]=k; root[s]=0; gain[g0]+=done[s]+ah-front[s]; front[s]=done[s]+ah; urg[s]=riskv[s]**P.gw*need[s]**P.pexp*(1+P.risk*rk+P.dw*(lim-front[s]<8))
            nodE[g0]+=added
            if inw: st[4]+=1; st[5]+=price; st[6]+=added
            k=nb_[g]%R; nb_[g]+=1; bs[g,k]=serial; sent[g]=t+P.cfix+added*P.cnode*GS/2; bt[g,k]=sent[g]; busy[g]=sent[g]
            for v in range(V):
                solo[g,k,v]=TW>1 and (N<16 or ans[g,v^1]<(cur[g] if P.late<1 else prv[g]))
            prv2[g]=prv[g]; prv[g]=cur[g]; cur[g]=serial; half[g]=-1
        for v in range(V):
            if P.tstall and nxt[v]<t*P.tstall:
                d=.2+.6*UL[v,us[v]]; us[v]+=1; nxt[v]-=np.log(U[v,us[v]]); free[v]=max(free[v],t)+d
                if qi[v]<qt[v]: qend[v,(qt[v]-1)%Q]+=d
            if free[v]>t or qt[v]-qh[v]>=Q-1: continue
            bg=-1; bt_=1e9
            for g in range(G):
                while got[g,v]<nb_[g] and bt[g,got[g,v]%R]+rtt[v]/2<=t: got[g,v]+=1
                if got[g,v]>served[g,v] and bt[g,served[g,v]%R]<bt_: bg=g; bt_=bt[g,served[g,v]%R]
            if bg<0: continue
            behind=got[bg,v]-served[bg,v]; k=qt[v]%Q; m=0; tot=0; f=v//TW; m2=0; qs[v,k,:]=0
            for g in range(G):
                if not (g==bg or (got[g,v]>served[g,v] and (P.flow or behind>P.merge))): continue
                served[g,v]=got[g,v]; rs=bs[g,(got[g,v]-1)%R]; qs[v,k,g]=rs; so=solo[g,(got[g,v]-1)%R,v]
                if P.flow:
                    rs=0
                    for g2 in range(G):
                        if got[g2,v] and bs[g2,(got[g2,v]-1)%R]>rs: rs=bs[g2,(got[g2,v]-1)%R]; so=solo[g2,(got[g2,v]-1)%R,v]
                    qs[v,k,g]=rs
                    for g2 in range(G): qs[v,k,g2]=rs
                    if m or tot<0: continue
                for s in range(0 if P.flow else g,N,1 if P.flow else G):
                    if opened[s]>rs: continue
                    mine=TW==1 or so or (v%2==(g%2 if P.whole else s//G%2)); c=0; cl=claimed[s,v]
                    if mine:
                        c+=cl<fus[s]<=rs
                        com=P.com==0 or (f+s//G)%int(P.comn)==0
                        for j in range(cnt[s]-1,root[s]-1,-1):
                            b=nodes[s,j].born if com else nodes[s,j].ball
                            if com and b<=cl: break
                            c+=cl<b<=rs
                    elif done[s]==0 and cl<opened[s]: c=1
                    if c==0 and unread[s,v]<=(0 if mine else P.slackr): continue
                    cost[s]=c if mine else -c; idx[m]=s; new=cl<opened[s] and done[s]==0
                    key[m]=-urg[s]/(c+unread[s,v]+P.x2)**P.ce*(1+(t-t0[s])*min(t-t0[s],P.cap)**2/P.w0**3 if new else 1+(t-seen[s,v])*min(t-seen[s,v],P.cap)**2/P.w1**3); m+=1; tot+=c+(0 if new else unread[s,v]); m2+=unread[s,v]*new
            ra=max(P.rd,m2/P.rb); budget=max(P.Bk*typ[v],P.rd+ra*(m2>3*P.rd))
            if P.noread and behind>2: ra=0
            order=np.argsort(key[:m]); sc=0; rd=0; qn[v,k]=0; pr=0
            UR=0.; TR=0.; UI=0.
            for oi in order: s=idx[oi]; x=abs(cost[s])+unread[s,v]; UR-=key[oi]*(x+P.x2); TR+=x
            for oi in order:
                s=idx[oi]; c=abs(cost[s]); u=unread[s,v]
                if sc+rd>=budget or (P.cut and UI*min(TR,budget-sc-rd)>P.cut*UR*typ[v]): break
                UI-=key[oi]*(c+u+P.x2); UR+=key[oi]*(c+u+P.x2); TR-=c+u
                if u:
                    new=claimed[s,v]<opened[s] and done[s]==0
                    x=int(min(u,max(ra*(1+P.rdn*need[s])-pr,0),max(budget-sc-rd,0))) if new else u
                    unread[s,v]-=x; rd+=x; pr+=x*new
                    if x<u: continue
                if c==0: continue
                sc+=c; seen[s,v]=t
                if cost[s]>0: claimed[s,v]=qs[v,k,s%G]; ql[v,k,qn[v,k]]=s; qn[v,k]+=1
                else: claimed[s,v]=opened[s]; ql[v,k,qn[v,k]]=s; qn[v,k]+=opened[s]==qs[v,k,s%G] or False
            if behind<=1: typ[v]+=.05*(tot+min(m2,ra)-typ[v])
            d=max(.02+(sc+rd)*P.pos,.004+sc*P.real) if sc+rd else 0.
            if sc+rd:
                if inw: st[1]+=1; st[2]+=sc; st[3]+=d; st[7]+=rd
                if P.stall and not P.tstall:
                    nxt[v]-=P.stall*1.005
                    if nxt[v]<0: d+=.2+.6*UL[v,us[v]]; us[v]+=1; nxt[v]=-np.log(U[v,us[v]])
            e=max(free[v],t-5e-4)+d; qend[v,k]=e; qb[v,k]=240+sc*P.lb; qt[v]+=1; free[v]=e+1e-3
        if t>=T1 and step%200==0:
            ok=True
            for s in range(N):
                if sid[s]>=0 and t0[s]<T1 and t-t0[s]<P.limit: ok=False
            if ok: break
    for s in range(N):
        if sid[s]>=0:
            o=res[sid[s]]; o[0]=t0[s];o[1]=t;o[2]=done[s];o[3]=ft[s] if ft[s]>=0 else t-t0[s];o[4]=pause[s];o[5]=outP[sid[s]]
    return res[:ns],st
_c={}
def data(name,uneven):
    if (name,uneven) not in _c:
        c=np.load(f"recordings/{name}.npy").astype(np.int64).transpose(1,0,2)
        S=np.ascontiguousarray(np.where(c>0,(1024+(c&1023))*2.0**(c>>10),0)/2**50,np.float32)
        w=1/(1+np.arange(24)*7%24) if uneven else np.ones(24); w=(w/w.sum()).astype(np.float32)
        S=np.ascontiguousarray(np.pad(S,((0,0),(0,0),(0,4))))
        _c[name,uneven]=S,fit(S,w,24),w
    return _c[name,uneven]
ROWS=dict(peak={},blind=dict(blind=1),two=dict(twins=2),calm=dict(stall=0),work=dict(workday=1,blind=1,om=200,os=.9,omin=40),hands=dict(lanes=3000),single=dict(lanes=1,win=600),timed=dict(tstall=.15),old=dict(pos=60e-6),far=dict(uneven=1,far=.15))
ROWS["cached"]=ROWS["work"]|dict(reuse=.5)
def run(kw,seed,raw=False):
    kw=dict(kw); name=kw.pop("d","dist"); kw=DEFAULT|ROWS[kw.pop("row","peak")]|kw
    P=np.array([tuple(kw[k] for k in DEFAULT)],PT); S,W,w=data(name,kw["uneven"])
    r,st=sim(P,S,W,w,seed); r=r[(r[:,0]<kw["warm"]+kw["win"])&(r[:,1]>=kw["warm"])]
    if raw: return r
    v=np.sort(r[:,2]/(r[:,1]-r[:,0])); V=24*kw["twins"]; win=kw["win"]; n=len(v)
    return dict(p1=v[int(.005*n):int(.016*n)+1].mean(),med=np.median(v),tot=st[0]/win/1e3,ft=np.percentile(r[:,3],99),pause=np.percentile(r[:,4],99),sc=st[2]/24/st[0],passes=st[1]/V/win,busy=st[3]/V/win,price=st[5]/st[4])
DEFAULT.update(G=2,wp=3,q=.95,pk=.88,Bk=2,w0=.23,w1=.55,risk=20,x2=25,pat=1.2,K=4,hi=.66,lo=-.35,margin=1.2,mtok=11,alpha=.98,keep=.14,pexp=.72,dw=3)
DEFAULT.update(late=0,cap=1.5)
DEFAULT.update(pw=.55,dear=.95,barhi=1,P0=.6,pk=.72,flow=1,gap=.2)
DEFAULT.update(pk=.84,P0=.41,pw=.57,gap=.29,Bk=1.65,w0=.19,w1=.45,cap=1.25,risk=9,x2=50,ce=1,gw=.3,pat=1.22,K=4.2,hi=.58,lo=-.5,margin=1.1,mtok=8,alpha=.9,pexp=1.2,recov=6,rd=11000,rb=55,dw=0,q=1)
DEFAULT.update(risk=0,gw=0,mtok=0,margin=1.25)
DEFAULT.update(recov=12,real=14e-6,cfix=7e-3,cnode=3.5e-6,fu=.001)
DEFAULT.update(recov=4,dear=.8,rb=33,alpha=.92,gap=.3)
