import sys, numpy as np, numba as nb
c=np.load(f"recordings/{sys.argv[1]}.npy").astype(np.int64)
S=np.where(c>0,(1024+(c&1023))*2.0**(c>>10),0)/2**50
rng=np.random.default_rng(0); N=S.shape[1]; K=6
def make(ks):
    idx=rng.permutation(N); k=rng.choice(ks,N)
    heard=(rng.random((N,24)).argsort(1)>=k[:,None])  # N,24
    P=S[:24,idx].transpose(1,0,2)*heard[:,:,None]/24
    return k,P.sum(1),P.max(1),S[24,idx]
parts=[make([1,1,2,2,3,4,6,12,24,24,24]) for _ in range(4)]
k,H,L,D=[np.concatenate(x) for x in zip(*parts)]
m=(k/24)[:,None]
dl=np.where(D>0,D,np.inf).min(1,keepdims=True); Df=np.where(D>0,D,dl*.5)
E=np.where(m<1,(H-m*L)/np.maximum(1-m,1e-9),D)
C=np.where(m<1,H+m*(0.5*Df+0.5*(H-L)/np.maximum(1-m,1e-9)),D)
o=np.argsort(-C,1)[:,:K]; g=lambda A:np.take_along_axis(A,o,1)
y=np.where((o==0).any(1),(o==0).argmax(1),K)
E_,C_,H_,L_,D_,Df_=map(g,(E,C,H,L,D,Df)); eps=C_[:,:1]*1e-3+1e-30
def rival(A):
    s=-np.sort(-A,1); return np.where(A>=s[:,:1],s[:,1:2],s[:,:1])
lg=lambda a,b:np.log((a+eps)/(b+eps))
one=np.ones_like(C_); mm=m*one; part=(mm<1)
def squash(x): return x/(1+abs(x))
sq=np.sqrt(mm)
F={"c":lg(C_,C_[:,:1])/2,"cs":squash(lg(C_,rival(C_))/sq),"m":mm,"sq":sq,"last":lg(C_[:,-1:],C_[:,:1])*one/3,
 "loud":L_/(H_+eps),"d":lg(Df_,rival(Df_))/2*part,"dh":lg(Df_,E_)/2*part,"hs":squash(lg(H_,rival(H_))/sq)*part,
 "exc":squash((Df_-H_)/C_[:,:1]*2)*part,"gap":squash((H_-rival(H_))/C_[:,:1]/sq*3)*part,"lin":C_/C_[:,:1]}
@nb.njit(fastmath=True)
def train(X,y,Hn,lr,B):
    n,K,f=X.shape; np.random.seed(0)
    W=np.random.randn(f,Hn)*0.5; V=np.zeros(Hn); U=np.zeros(f); U[0]=6; V0=np.zeros(Hn)
    gW=W*0;gV=V*0;gU=U*0;g0=V*0; sW=W*0;sV=V*0;sU=U*0;s0=V*0
    loss=np.zeros(n); err=np.zeros(n); h=np.zeros((K,Hn)); z=np.zeros(K+1); t=0
    for i in range(n):
        for a in range(K):
            z[a]=0
            for j in range(Hn):
                s=0.
                for q in range(f): s+=X[i,a,q]*W[q,j]
                h[a,j]=max(s,0); z[a]+=h[a,j]*V[j]
            for q in range(f): z[a]+=X[i,a,q]*U[q]
        z[K]=-4.0
        for j in range(Hn): z[K]+=h[0,j]*V0[j]
        p=np.exp(z-z.max()); p/=p.sum(); loss[i]=-np.log(p[y[i]]+1e-9); err[i]=p[:K].argmax()!=y[i]
        p[y[i]]-=1
        for a in range(K):
            for q in range(f): gU[q]+=p[a]*X[i,a,q]
            for j in range(Hn):
                if h[a,j]>0:
                    gV[j]+=p[a]*h[a,j]; d=p[a]*V[j]
                    if a==0: d+=p[K]*V0[j]; g0[j]+=p[K]*h[0,j]
                    for q in range(f): gW[q,j]+=d*X[i,a,q]
        if i%B==B-1:
            t+=1; b=max(1/t,.01); r=lr*max(.15,1/np.sqrt(1+t/100))
            sW+=b*(gW*gW-sW);sV+=b*(gV*gV-sV);sU+=b*(gU*gU-sU);s0+=b*(g0*g0-s0)
            W-=r*gW/(np.sqrt(sW)+1e-6);V-=r*gV/(np.sqrt(sV)+1e-6);U-=r*gU/(np.sqrt(sU)+1e-6);V0-=r*g0/(np.sqrt(s0)+1e-6)
            gW[:]=0;gV[:]=0;gU[:]=0;g0[:]=0
    return loss,err
late=np.arange(len(y))>len(y)//2; KS=[1,2,4,12,24]
def show(name,loss,err): print(f"{name:28}",*[f"{loss[late&(k==q)].mean():.3f}/{100*err[late&(k==q)].mean():5.2f}%" for q in KS], f"| first 2k {loss[:2000].mean():.3f} 2-10k {loss[2000:10000].mean():.3f} late {loss[late].mean():.3f}")
# old curve
e=-np.sort(-E,1)[:,:K]; oe=np.argsort(-E,1)[:,:K]; r=e/e[:,:1]; st=.9+4.1*((1-m)/m)**.62
ch=r/(1+(1-r)*st)**3; tot=ch.sum(1)+.001+5*m[:,0]**4*r[:,-1]**2; p=np.where((oe==0).any(1),(ch*(oe==0)).sum(1),tot-ch.sum(1))/tot
show("old",-np.log(p+1e-9),oe[:,0]!=0); show("combined",0*p,y!=0)
for name,fs,Hn in [("all16",list(F),16),("all32",list(F),32),("all8",list(F),8),("nodraft",["c","cs","m","sq","last","loud"],16),("small",["c","cs","sq","last","loud","d","dh"],16),("small2",["c","cs","sq","last","loud","exc","hs"],16),("lin",list(F),0)]:
    X=np.stack([F[f] for f in fs]+[one],2); show(name,*train(X,y,Hn,.03,32))
